package ringwatch.serve.shelf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import ringwatch.tools.cli.FreePorts;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;

/** A new SeaweedFS on loopback, with one bucket. Its clients get keys, a region and its address, so none looks for them elsewhere. */
public final class LocalS3 implements AutoCloseable {
    public static final String BUCKET = "vault";

    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

    private final FreePorts ports = new FreePorts(1);
    private final Process server;
    private final Thread atExit = new Thread(this::stop);

    public LocalS3(Path folder) throws IOException, InterruptedException {
        var users = Files.writeString(Files.createDirectories(folder).resolve("users.json"), """
                {"identities": [{"name": "hub", "credentials": [{"accessKey": "hub", "secretKey": "hub-secret"}],
                                 "actions": ["Admin", "Read", "Write", "List"]}]}
                """);
        var line = new ArrayList<>(List.of(program(), "server", "-s3", "-dir=" + folder, "-s3.config=" + users));
        line.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"));
        line.addAll(List.of("-master.raftHashicorp", "-master.electionTimeout=1s"));
        line.addAll(List.of("-master.volumeSizeLimitMB=256", "-volume.max=50", "-volume.minFreeSpace=0"));
        line.addAll(
                List.of("-filer.localSocket=" + folder.resolve("filer"), "-s3.localSocket=" + folder.resolve("s3")));
        int port = ports.base();
        for (var service : SERVICES) {
            line.addAll(List.of("-" + service + ".port=" + port++, "-" + service + ".port.grpc=" + port++));
        }
        var log = folder.resolve("log");
        server = new ProcessBuilder(line)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(atExit);
        awaitBucket(log);
    }

    public int port() {
        return ports.base();
    }

    /** For a client that reaches it on this port of loopback. */
    public static Map<String, String> environment(int port) {
        return Map.of(
                "AWS_ACCESS_KEY_ID", "hub",
                "AWS_SECRET_ACCESS_KEY", "hub-secret",
                "AWS_REGION", "eu-central-1",
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + port,
                "AWS_EC2_METADATA_DISABLED", "true");
    }

    public static S3Shelf shelf(String prefix, int port, int attempts) {
        return new S3Shelf("s3://" + BUCKET + "/" + prefix, new S3Settings(environment(port)), attempts);
    }

    public S3Shelf shelf(String prefix) {
        return shelf(prefix, port(), S3Shelf.BRIEF);
    }

    public int unfinishedUploads() {
        try (var client = new S3Settings(environment(port())).client(1)) {
            return client.listMultipartUploads(list -> list.bucket(BUCKET))
                    .uploads()
                    .size();
        }
    }

    @Override
    public void close() {
        stop();
        Runtime.getRuntime().removeShutdownHook(atExit);
        ports.close();
    }

    private void stop() {
        server.destroyForcibly().onExit().join();
    }

    private void awaitBucket(Path log) throws IOException, InterruptedException {
        var deadline = Instant.now().plus(PATIENCE);
        try (var client = new S3Settings(environment(port())).client(1)) {
            while (true) {
                try {
                    if (client.listBuckets().buckets().isEmpty()) {
                        client.createBucket(bucket -> bucket.bucket(BUCKET));
                    }
                    client.putObject(put -> put.bucket(BUCKET).key("ready"), RequestBody.fromBytes(new byte[4096]));
                    return;
                } catch (SdkException e) {
                    if (!server.isAlive() || Instant.now().isAfter(deadline)) {
                        throw new IOException("SeaweedFS did not start: " + Files.readString(log), e);
                    }
                    Thread.sleep(200);
                }
            }
        }
    }

    /** Where {@code need_seaweedfs} of {@code scripts/need.sh} puts it, or else on the path. */
    private static String program() {
        var installed = Path.of(System.getenv("HOME"), ".cache/ringwatch/seaweedfs/bin/weed");
        return Files.isExecutable(installed) ? installed.toString() : "weed";
    }
}
