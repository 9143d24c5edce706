/**
 * A node's HTTP API. {@link ringwatch.serve.api.ApiServer} owns the sockets and threads, an {@code Exchange} takes one request
 * through its token, body, handler and reply, and the {@code *Routes} classes say what each call means.
 *
 * <p>No client can make a node hold memory without bound or for long, and nothing large is parsed or written on the
 * threads that serve single transfers.
 */
@NullMarked
package ringwatch.serve.api;

import org.jspecify.annotations.NullMarked;
