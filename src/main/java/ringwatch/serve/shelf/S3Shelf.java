package ringwatch.serve.shelf;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects under one prefix of a bucket. The store must honour {@code If-None-Match} and {@code If-Match} on writes. */
public final class S3Shelf implements Shelf {
    /** For a command that would have to begin again: it sits out an outage of a minute at the least. */
    public static final int PATIENT = 19;

    /** For one that reports a failure and tries again by itself. */
    public static final int BRIEF = 3;

    private static final Pattern URL = Pattern.compile("s3://([\\w.-]+)(?:/+(.*?))?/*");
    private static final int PAGE = 1000;
    private static final List<String> OWN_FILES = List.of(LOCK, Mark.PLACE.file(), Mark.MOUNT.file(), "");

    private final Bucket bucket;
    private final String where;
    private final String store;

    /** It connects only when it is used, and makes each call so many times at the most. */
    public S3Shelf(String url, S3Settings settings, int attempts) {
        var parts = URL.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("Expected s3://BUCKET/PREFIX, not " + url);
        }
        var prefix = parts.group(2) == null || parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
        bucket = new Bucket(settings.client(attempts), parts.group(1), prefix);
        where = ("s3://" + bucket.name() + "/" + prefix).replaceFirst("/$", "");
        store = settings.endpoint().map(String::valueOf).orElse("AWS");
    }

    @Override
    public String where() {
        return where;
    }

    @Override
    public String present(Mark mark) {
        return mark == Mark.PLACE ? store + "\n" + where + "\n" : "";
    }

    @Override
    public List<String> list(String after, int most) throws IOException {
        return bucket.call(
                "",
                s3 -> s3
                        .listObjectsV2Paginator(list -> list.bucket(bucket.name())
                                .prefix(bucket.prefix())
                                .startAfter(after.isEmpty() ? null : bucket.keyOf(after))
                                .maxKeys((int) Math.min(PAGE, (long) most + OWN_FILES.size())))
                        .contents()
                        .stream()
                        .map(S3Object::key)
                        .map(key -> key.substring(bucket.prefix().length()))
                        .filter(name -> !OWN_FILES.contains(name))
                        .limit(most)
                        .toList());
    }

    @Override
    public boolean prepare() throws IOException {
        return isEmpty();
    }

    @Override
    public Closeable lock(Consumer<IOException> onLost) throws IOException {
        return S3Lease.take(bucket, where, onLost);
    }

    @Override
    public byte[] read(String name) throws IOException {
        return bucket.get(name, null).asByteArrayUnsafe();
    }

    @Override
    public InputStream open(String name) throws IOException {
        return new S3Download(bucket, name);
    }

    @Override
    public void write(String name, Content content) throws IOException {
        var upload = new S3Upload(bucket, name);
        try {
            content.writeTo(upload);
            upload.finish();
        } catch (IOException | RuntimeException e) {
            // The pool interrupts the other shards' threads when one has failed.
            boolean wasInterrupted = Thread.interrupted();
            upload.abandon(e);
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
            throw e;
        }
    }

    @Override
    public void create(String name, byte[] bytes) throws IOException {
        var _ = bucket.putOver(null, name, bytes);
    }

    @Override
    public boolean canAppend() {
        return false;
    }

    @Override
    public void append(String name, long offset, byte[] bytes) throws IOException {
        if (offset > 0) {
            throw new UnsupportedOperationException("An object cannot grow");
        }
        create(name, bytes);
    }

    @Override
    public void replace(String name, byte[] bytes) throws IOException {
        bucket.put(name, bytes);
    }

    @Override
    public void delete(String name) throws IOException {
        bucket.delete(name);
    }
}
