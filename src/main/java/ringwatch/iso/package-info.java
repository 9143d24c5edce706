/**
 * ISO 20022: reads credit transfers (pacs.008) as rows for {@link ringwatch.input.EventParser}, and writes status
 * reports (pacs.002). Both stream, and a document can make neither open a file or a URL.
 */
@NullMarked
package ringwatch.iso;

import org.jspecify.annotations.NullMarked;
