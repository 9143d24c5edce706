package ringwatch.serve.shelf;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;

/** How to reach a store, from the variables that AWS's own tools read. No metadata service is asked for what they leave out. */
public record S3Settings(Map<String, String> environment) {
    private static final int MOST_CONNECTIONS = 256;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
    private static final Duration SILENCE = Duration.ofSeconds(10);

    Optional<URI> endpoint() {
        return first("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(URI::create);
    }

    /** It makes each call so many times at the most. */
    S3Client client(int attempts) {
        var pauses = BackoffStrategy.exponentialDelayHalfJitter(FIRST_PAUSE, LONGEST_PAUSE);
        var retries = AwsRetryStrategy.standardRetryStrategy().toBuilder()
                .maxAttempts(attempts)
                .backoffStrategy(pauses)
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
                .map(ProfileCredentialsProvider::create)
                .orElseThrow(() -> new IllegalArgumentException(
                        "For s3://, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"));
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
