package ringwatch.serve.shelf;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under one prefix, whose calls fail as those on files do.
 *
 * @param prefix empty, or with a slash at its end
 */
record Bucket(S3Client client, String name, String prefix) {
    private static final int PRECONDITION_FAILED = 412;
    private static final Set<String> OF_BAD_KEYS = Set.of(
            "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch");

    String keyOf(String file) {
        return prefix + file;
    }

    <T> T call(String file, Function<S3Client, T> call) throws IOException {
        var url = "s3://" + name + "/" + keyOf(file);
        try {
            return call.apply(client);
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(url);
        } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED) {
                throw new FileAlreadyExistsException(url, null, "another writer came first");
            } else if (e.awsErrorDetails() != null
                    && OF_BAD_KEYS.contains(String.valueOf(e.awsErrorDetails().errorCode()))) {
                throw new Shelf.KeysRefused(url + ": " + e.getMessage(), e);
            }
            throw new IOException(url + ": " + e.getMessage(), e);
        } catch (SdkException e) {
            throw new IOException(url + ": " + e.getMessage(), e);
        }
    }

    ResponseBytes<GetObjectResponse> get(String file, @Nullable String range) throws IOException {
        return call(
                file,
                s3 -> s3.getObjectAsBytes(
                        get -> get.bucket(name).key(keyOf(file)).range(range)));
    }

    void put(String file, byte[] bytes) throws IOException {
        var _ = send(file, bytes, PutObjectRequest.builder());
    }

    /** Only over the object with this tag, or without one only where there is none. Gives the new tag. */
    String putOver(@Nullable String tag, String file, byte[] bytes) throws IOException {
        try {
            return send(file, bytes, PutObjectRequest.builder().ifMatch(tag).ifNoneMatch(tag == null ? "*" : null));
        } catch (FileAlreadyExistsException taken) {
            // The other writer may be this call's first attempt, whose answer was lost.
            try {
                var found = get(file, null);
                if (Arrays.equals(found.asByteArrayUnsafe(), bytes)) {
                    return found.response().eTag();
                }
            } catch (NoSuchFileException _) {
                // The other has not finished yet.
            }
            throw taken;
        }
    }

    /** Of a file that exists. A store that passes over conditions would let two writers replace each other's files. */
    void requireConditionalWrites(String file) throws IOException {
        var bytes = get(file, null).asByteArrayUnsafe();
        for (var request : List.of(
                PutObjectRequest.builder().ifNoneMatch("*"),
                PutObjectRequest.builder().ifMatch("\"0\""))) {
            try {
                var _ = send(file, bytes, request);
            } catch (FileAlreadyExistsException _) {
                continue;
            }
            throw new IOException(
                    "The store of s3://" + name + " does not honour If-None-Match and If-Match on writes");
        }
    }

    void delete(String file) throws IOException {
        var _ = call(file, s3 -> s3.deleteObject(delete -> delete.bucket(name).key(keyOf(file))));
    }

    static RequestBody body(byte[] bytes) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    }

    private String send(String file, byte[] bytes, PutObjectRequest.Builder request) throws IOException {
        request.bucket(name)
                .key(keyOf(file))
                .contentMD5(Md5Utils.md5AsBase64(bytes))
                .overrideConfiguration(S3Settings.deadlineFor(bytes.length));
        return call(file, s3 -> s3.putObject(request.build(), body(bytes))).eTag();
    }
}
