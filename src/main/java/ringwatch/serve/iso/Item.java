package ringwatch.serve.iso;

import ringwatch.base.input.Fields;

/** What gets one line of the answer to a document. */
public sealed interface Item extends Fields permits Transaction, UnreadMessage {
    Message message();
}
