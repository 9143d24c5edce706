/**
 * ISO 20022: reads credit transfers (pacs.008) as rows for {@link ringwatch.base.input.EventParser}, and writes status
 * reports (pacs.002). Both stream, and a document can make neither open a file or a URL.
 */
@NullMarked
package ringwatch.serve.iso;

import org.jspecify.annotations.NullMarked;
