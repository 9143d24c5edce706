package ringwatch.serve.shelf;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** How to reach a store, from the variables that AWS's own tools read. No metadata service is asked for what they leave out. */
public record S3Settings(Map<String, String> environment) {
    private static final int CONFLICT = 409;
    private static final int MOST_CONNECTIONS = 256;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
    private static final Duration SILENCE = Duration.ofSeconds(10);

    /** Of one connection among twenty, which is about 10 Mbit/s for them all. */
    private static final int SLOWEST_BYTES_PER_SECOND = 64 << 10;

    /** For a call that sends so much. The socket's own timeout covers only reads, and a write to a silent peer blocks for minutes. */
    static Consumer<AwsRequestOverrideConfiguration.Builder> deadlineFor(int bytes) {
        return call -> call.apiCallAttemptTimeout(SILENCE.plusSeconds(1 + bytes / SLOWEST_BYTES_PER_SECOND));
    }

    Optional<URI> endpoint() {
        return first("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(URI::create);
    }

    /** It makes each call so many times at the most. */
    S3Client client(int attempts) {
        var pauses = BackoffStrategy.exponentialDelayHalfJitter(FIRST_PAUSE, LONGEST_PAUSE);
        var retries = AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(attempts)
                .backoffStrategy(pauses)
                // Two conditional writes met, and neither need have won.
                .retryOnException(e -> e instanceof S3Exception refusal && refusal.statusCode() == CONFLICT)
                .circuitBreakerEnabled(false)
                .build();
        var builder = S3Client.builder()
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(credentials())
                .region(region())
                .httpClientBuilder(Apache5HttpClient.builder()
                        .maxConnections(MOST_CONNECTIONS)
                        .expectContinueEnabled(false)
                        .socketTimeout(SILENCE))
                .overrideConfiguration(settings -> settings.retryStrategy(retries))
                // Other makers' stores lack AWS's newer checksums and chunks. Each upload has an MD5, which all check.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false));
        endpoint().ifPresent(url -> builder.endpointOverride(url).forcePathStyle(true));
        return builder.build();
    }

    private Region region() {
        return first("AWS_REGION", "AWS_DEFAULT_REGION")
                .map(Region::of)
                .or(() -> endpoint().map(_ -> Region.US_EAST_1))
                .orElseThrow(() -> new IllegalArgumentException(
                        "For s3://, set AWS_REGION, or AWS_ENDPOINT_URL for a store of another maker"));
    }

    private AwsCredentialsProvider credentials() {
        var id = first("AWS_ACCESS_KEY_ID");
        var secret = first("AWS_SECRET_ACCESS_KEY");
        if (id.isPresent() && secret.isPresent()) {
            var token = first("AWS_SESSION_TOKEN");
            return StaticCredentialsProvider.create(
                    token.isPresent()
                            ? AwsSessionCredentials.create(id.get(), secret.get(), token.get())
                            : AwsBasicCredentials.create(id.get(), secret.get()));
        }
        return first("AWS_PROFILE")
                .map(S3Settings::keysOfProfile)
                .orElseThrow(() -> new IllegalArgumentException(
                        "For s3://, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"));
    }

    /** They are read again when their file changes, or when those of a {@code credential_process} expire. */
    private static AwsCredentialsProvider keysOfProfile(String name) {
        var files = ProfileFileSupplier.defaultSupplier();
        var settings = files.get().profile(name).map(Profile::properties).orElse(Map.of());
        if (settings.keySet().stream().anyMatch(key -> key.equals("role_arn") || key.startsWith("sso_"))) {
            throw new IllegalArgumentException(
                    "AWS_PROFILE: " + name + " has a role or single sign-on. Name a profile with "
                            + "`credential_process = aws configure export-credentials --profile " + name + "`");
        }
        return ProfileCredentialsProvider.builder()
                .profileFile(files)
                .profileName(name)
                .build();
    }

    private Optional<String> first(String... names) {
        return Stream.of(names)
                .map(environment::get)
                .filter(value -> value != null && !value.isEmpty())
                .findFirst();
    }

    /** The variables hold secrets. */
    @Override
    public String toString() {
        return "S3Settings";
    }
}
