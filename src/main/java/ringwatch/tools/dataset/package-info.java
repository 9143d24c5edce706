/**
 * Reads files as people save them, and loads or submits their rows. Nothing is silently misread.
 *
 * <h2>Titles and second tables</h2>
 *
 * <p>A file has one header and one table. The header is the first line that names every required column, or the line after it if
 * that names more. All above it is a title, and all below it are rows.
 *
 * <p>These lines put that in doubt, and stop the file:
 *
 * <ul>
 *   <li>Above the header: it names two columns or half of the required ones, or could be a row.
 *   <li>Below it: it names all required columns, or some and has no amount, flag, kind or country.
 *   <li>In {@code accounts.csv}: it has only words, and follows a blank line or stands between rows with digits.
 * </ul>
 *
 * <p>Any other line is a row. So a second header in other words, right below accounts that have no digits either, is saved as an
 * account.
 *
 * <h2>Stray quotes</h2>
 *
 * <p>Quotes follow RFC 4180, and a quoted cell may have several lines. But some programs write quotes as plain text, and two lone
 * ones would then swallow the rows between them. So a cell's lines are refused if two of them look like rows. Of more than ten, only
 * the first is refused, and the others are read as rows. A line that has too few cells for a row is part of the cell, unless it
 * begins as the first line does.
 *
 * <p>{@code --quotes none} reads every quote as text, and {@code --quotes csv} trusts each. Either applies only to files in which
 * rows would be refused for their quotes.
 *
 * <h2>Payments that a bank has sent already</h2>
 *
 * <p>{@code import} looks each row up under each bank that has a token. Past 50,000 look-ups it asks only for the oldest and the
 * three newest of each 2,000 rows, and for the rest of those if it finds one. It says so.
 */
@NullMarked
package ringwatch.tools.dataset;

import org.jspecify.annotations.NullMarked;
