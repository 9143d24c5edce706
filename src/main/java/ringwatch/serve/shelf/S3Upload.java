package ringwatch.serve.shelf;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/** Writes one object of unknown length, in parts that are each sent again if need be. It exists only after {@link #finish}. */
final class S3Upload extends OutputStream {
    static final int FIRST_PART_BYTES = 8 << 20;

    /** An object has 10,000 parts at the most, so they grow, to hold 430 GiB in all. */
    private static final int PARTS_OF_ONE_SIZE = 1000;

    private final Bucket bucket;
    private final String file;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String id;

    /** A stream that is closed after a failure writes its end, which must not wait for the store all over again. */
    private boolean hasFailed;

    S3Upload(Bucket bucket, String file) {
        this.bucket = bucket;
        this.file = file;
    }

    @Override
    public void write(int one) {
        unsent.write(one);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        unsent.write(bytes, offset, length);
        if (!hasFailed && unsent.size() >= FIRST_PART_BYTES * (1 + parts.size() / PARTS_OF_ONE_SIZE)) {
            sendPart();
        }
    }

    void finish() throws IOException {
        if (id == null) {
            bucket.put(file, unsent.toByteArray());
            return;
        }
        if (unsent.size() > 0) {
            sendPart();
        }
        try {
            var _ = bucket.call(
                    file,
                    s3 -> s3.completeMultipartUpload(done -> done.bucket(bucket.name())
                            .key(bucket.keyOf(file))
                            .uploadId(id)
                            .overrideConfiguration(S3Settings.deadlineFor(FIRST_PART_BYTES))
                            .multipartUpload(all -> all.parts(parts))));
        } catch (IOException e) {
            // If the first attempt's answer was lost, the second finds no such upload. Then the object is there.
            try {
                var _ = bucket.get(file, "bytes=0-0");
            } catch (IOException _) {
                throw e;
            }
        }
    }

    /** Parts that are left behind cost money, and no listing shows them. */
    void abandon(Exception cause) {
        try {
            if (id != null) {
                var _ = bucket.call(
                        file,
                        s3 -> s3.abortMultipartUpload(abort -> abort.bucket(bucket.name())
                                .key(bucket.keyOf(file))
                                .uploadId(id)));
            }
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
    }

    private void sendPart() throws IOException {
        hasFailed = true;
        if (id == null) {
            id = bucket.call(
                            file,
                            s3 -> s3.createMultipartUpload(
                                    begin -> begin.bucket(bucket.name()).key(bucket.keyOf(file))))
                    .uploadId();
        }
        int number = parts.size() + 1;
        var bytes = unsent.toByteArray();
        var sent = bucket.call(
                file,
                s3 -> s3.uploadPart(
                        part -> part.bucket(bucket.name())
                                .key(bucket.keyOf(file))
                                .uploadId(id)
                                .partNumber(number)
                                .overrideConfiguration(S3Settings.deadlineFor(bytes.length))
                                .contentMD5(Md5Utils.md5AsBase64(bytes)),
                        Bucket.body(bytes)));
        parts.add(CompletedPart.builder().partNumber(number).eTag(sent.eTag()).build());
        unsent.reset();
        hasFailed = false;
    }
}
