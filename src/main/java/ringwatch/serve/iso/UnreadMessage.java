package ringwatch.serve.iso;

import ringwatch.base.input.BadInput;

/** A message of a clearing file that gives no transfer. It is answered as an invalid one, so that it cannot pass for checked. */
record UnreadMessage(Message message, String element, int line) implements Item {
    @Override
    public String get(String name) {
        throw refusal();
    }

    BadInput refusal() {
        var id = message.id();
        return new BadInput(BadInput.shown(element) + (id == null ? "" : " " + BadInput.shown(id)) + " at line " + line
                + ": not read, expected " + Pacs008Reader.A_MESSAGE);
    }
}
