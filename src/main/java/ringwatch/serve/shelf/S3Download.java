package ringwatch.serve.shelf;

import java.io.IOException;
import java.io.InputStream;

/** Reads one object a range at a time, so that a broken connection costs only that range. */
final class S3Download extends InputStream {
    private static final int RANGE_BYTES = 8 << 20;

    private final Bucket bucket;
    private final String file;
    private final long length;
    private long fetched;
    private InputStream range = InputStream.nullInputStream();

    S3Download(Bucket bucket, String file) throws IOException {
        this.bucket = bucket;
        this.file = file;
        length = bucket.call(
                        file,
                        s3 -> s3.headObject(head -> head.bucket(bucket.name()).key(bucket.keyOf(file))))
                .contentLength();
    }

    @Override
    public int read() throws IOException {
        return unread().read();
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
        return unread().read(into, offset, most);
    }

    private InputStream unread() throws IOException {
        if (range.available() == 0 && fetched < length) {
            long last = Math.min(length, fetched + RANGE_BYTES) - 1;
            range = bucket.get(file, "bytes=" + fetched + "-" + last).asInputStream();
            fetched += range.available();
        }
        return range;
    }
}
