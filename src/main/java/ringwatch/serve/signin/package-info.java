/**
 * The client's side of OpenID Connect: the authorization code flow with PKCE. A node remembers nothing of a sign-in, so any
 * node can finish one that another began. Every call to the provider has a deadline, and runs on no thread that serves others.
 */
@NullMarked
package ringwatch.serve.signin;

import org.jspecify.annotations.NullMarked;
