package ringwatch.serve.api;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;

/** Someone at Debian's Chromium, who finds things by the words on them and waits for the page. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final ChromeDriver driver;

    Browser(Path downloads) {
        var options = new ChromeOptions()
                .setBinary("/usr/bin/chromium")
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments(
                        "--disable-background-networking", "--disable-component-update", "--window-size=1400,1000")
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloads.toString()));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        options.setCapability("goog:loggingPrefs", Map.of("browser", "WARNING"));
        var service = new ChromeDriverService.Builder().usingDriverExecutable(new File("/usr/bin/chromedriver"));
        driver = new ChromeDriver(service.build(), options);
    }

    void open(String address) {
        driver.get(address);
    }

    void reload() {
        driver.navigate().refresh();
    }

    String address() {
        return driver.getCurrentUrl();
    }

    /** Presses the button, makes the choice or follows the link with these words, in the dialog if there is one. */
    void press(String words) {
        var named = "//*[self::button or self::a or self::option or self::label][normalize-space()='" + words + "']";
        until("pressing " + words, () -> {
            boolean inDialog = !driver.findElements(By.tagName("dialog")).isEmpty();
            find(By.xpath((inDialog ? "//dialog" : "") + named + "[not(@disabled)]"))
                    .click();
            return true;
        });
    }

    /** Clicks once more where the pointer is, too late for the browser to call it a double click. */
    void clickAgain() {
        new Actions(driver).pause(Duration.ofMillis(700)).click().perform();
    }

    /** Presses a button, and leaves the pointer there. */
    void pointAndClick(String words) {
        until("clicking " + words, () -> {
            new Actions(driver)
                    .click(find(By.xpath("//button[normalize-space()='" + words + "']")))
                    .perform();
            return true;
        });
    }

    /** Of the graph's labels, in pixels. */
    double labelSize() {
        return ((Number)
                        driver.executeScript(
                                "const graph = document.querySelector('.graph')._cyreg.cy; return graph.nodes()[0].numericStyle('font-size') * graph.zoom()"))
                .doubleValue();
    }

    /** Presses a button, and answers its question. */
    void act(String words, String why) {
        press(words);
        answer(words, why);
    }

    /** Answers the question that is open. */
    void answer(String words, String why) {
        until("the question", () -> {
            find(By.cssSelector("dialog textarea")).sendKeys(why);
            return true;
        });
        press(words);
    }

    /** Whether the chart with this title has anything drawn in this colour. */
    boolean chartHas(String title, int red, int green, int blue) {
        return Boolean.TRUE.equals(driver.executeScript("""
                const [title, ...colour] = arguments;
                const card = [...document.querySelectorAll('.card')].find(card => card.querySelector('h2')?.textContent === title);
                const canvas = card?.querySelector('canvas');
                const pixels = canvas?.getContext('2d').getImageData(0, 0, canvas.width, canvas.height).data ?? [];
                return pixels.some((_, at) => at % 4 === 0 && pixels[at + 3] > 200 && colour.every((part, i) => pixels[at + i] === part));""", title, red, green, blue));
    }

    /** From now on the page gets this for a call, in place of the node's answer. */
    void pretend(String path, String json) {
        driver.executeScript("""
                const [plain, wanted, json] = [window.fetch, ...arguments];
                window.fetch = (path, how) => path === wanted ? Promise.resolve(new Response(json)) : plain(path, how);""", path, json);
    }

    /** From now on the node's answers to a call also have this field, as true. */
    void pretendAlso(String path, String field) {
        driver.executeScript("""
                const [plain, wanted, field] = [window.fetch, ...arguments];
                window.fetch = (path, how) => plain(path, how).then(async (answer) =>
                  path === wanted ? Response.json({ ...(await answer.json()), [field]: true }, answer) : answer);""", path, field);
    }

    /** From now on the page gets no answer to this call. */
    void fail(String path) {
        driver.executeScript("""
                const [plain, wanted] = [window.fetch, ...arguments];
                window.fetch = (path, how) => path === wanted ? Promise.reject(new Error('lost')) : plain(path, how);""", path);
    }

    void back() {
        driver.navigate().back();
    }

    /** The next call that changes something reaches the node, and its answer is lost. */
    void loseNextAnswer() {
        inPlaceOfNextAnswer("Promise.reject(new Error('lost'))");
    }

    /** The same behind a proxy, which answers with a page of its own. */
    void loseNextAnswerAtAProxy() {
        inPlaceOfNextAnswer("new Response('<html>Bad Gateway</html>', {status: 502})");
    }

    private void inPlaceOfNextAnswer(String expression) {
        driver.executeScript("""
                const plain = window.fetch;
                window.fetch = (path, how) => {
                  if (how.method !== 'POST') return plain(path, how);
                  window.fetch = plain;
                  return plain(path, how).then(() => %s);
                };""".formatted(expression));
    }

    void enter(String selector, String text) {
        until("typing in " + selector, () -> {
            find(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
            return true;
        });
    }

    /** Types over what the field holds. */
    void fill(String selector, String text) {
        until("filling " + selector, () -> {
            find(By.cssSelector(selector)).sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, text);
            return true;
        });
    }

    String valueOf(String selector) {
        return read(selector, found -> found.getDomProperty("value"));
    }

    void sees(String... texts) {
        until(List.of(texts).toString(), () -> Stream.of(texts).allMatch(text()::contains));
    }

    void seesInDialog(String... texts) {
        until("a dialog with " + List.of(texts), () -> Stream.of(texts).allMatch(textOf("dialog")::contains));
    }

    /** The labels of the graph's nodes and arrows, which are on a canvas. */
    void seesInGraph(String... labels) {
        until(
                "a graph with " + List.of(labels),
                () -> driver.executeScript(
                                        "return document.querySelector('.graph')?._cyreg?.cy.elements().map(n => n.data('label'))")
                                instanceof List<?> shown
                        && shown.containsAll(List.of(labels)));
    }

    /** The labels of the arrows whose middle lies behind a node. */
    List<?> hiddenArrows() {
        return (List<?>) driver.executeScript("""
                const graph = document.querySelector('.graph')._cyreg.cy;
                const covers = (box, at) => box.x1 < at.x && at.x < box.x2 && box.y1 < at.y && at.y < box.y2;
                return graph.edges().filter(edge => graph.nodes().some(node => covers(node.boundingBox(), edge.midpoint()))).map(edge => edge.data('label'));""");
    }

    /** The labels of the arrows that another arrow's label covers in part. */
    List<?> coveredLabels() {
        return (List<?>) driver.executeScript("""
                const edges = document.querySelector('.graph')._cyreg.cy.edges();
                const place = (edge) => [edge.midpoint().x + edge.numericStyle('text-margin-x'), edge.midpoint().y + edge.numericStyle('text-margin-y')];
                const covers = ([x, y], [otherX, otherY]) => Math.abs(x - otherX) < 45 && Math.abs(y - otherY) < 12;
                return edges.filter(edge => edges.some(other => other.id() !== edge.id() && covers(place(edge), place(other)))).map(edge => edge.data('label'));""");
    }

    void clickInGraph(String label) {
        seesInGraph(label);
        var graph = read(".graph", found -> found);
        var at = (List<?>) driver.executeScript("""
                const [box, label] = arguments;
                const at = box._cyreg.cy.nodes().filter(node => node.data('label') === label).renderedPosition();
                const corner = box.getBoundingClientRect();
                return [Math.round(corner.x + at.x), Math.round(corner.y + at.y)];""", graph, label);
        new Actions(driver)
                .moveToLocation(((Number) at.get(0)).intValue(), ((Number) at.get(1)).intValue())
                .click()
                .perform();
    }

    /** Follows a link into a new tab, as a click with Ctrl does, and runs there until it closes the tab. */
    void inNewTab(String words, Runnable there) {
        var first = driver.getWindowHandle();
        until("the link " + words, () -> {
            new Actions(driver)
                    .keyDown(Keys.CONTROL)
                    .click(find(By.linkText(words)))
                    .keyUp(Keys.CONTROL)
                    .perform();
            return true;
        });
        until("a new tab", () -> driver.getWindowHandles().size() == 2);
        driver.getWindowHandles().stream().filter(tab -> !tab.equals(first)).forEach(driver.switchTo()::window);
        try {
            until("the new tab's page", () -> !textOf("main").isEmpty() && !text().contains("Sign in"));
            there.run();
        } finally {
            driver.close();
            driver.switchTo().window(first);
        }
    }

    /** Holds back every answer to the page's calls until {@link #letAnswersThrough}. The calls do reach the node. */
    void holdAnswers() {
        driver.executeScript("""
                const [plain, authenticator] = [window.fetch, Promise.withResolvers()];
                window.fetch = (...call) => plain(...call).then(answer => authenticator.promise.then(() => answer));
                window.letThrough = authenticator.resolve;""");
    }

    void letAnswersThrough() {
        driver.executeScript("window.letThrough()");
    }

    void escape() {
        new Actions(driver).sendKeys(Keys.ESCAPE).perform();
    }

    void asPhone(boolean on) {
        if (on) {
            narrowTo(390);
        } else {
            driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    void narrowTo(int width) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", 1200, "deviceScaleFactor", 1, "mobile", false));
    }

    int heightOf(String selector) {
        return read(selector, found -> found.getSize().height);
    }

    boolean scrollsSideways() {
        return Boolean.TRUE.equals(driver.executeScript(
                "return [...document.querySelectorAll('html, .card')].some(box => box.scrollWidth > box.clientWidth)"));
    }

    String textOf(String selector) {
        return read(selector, WebElement::getText);
    }

    String text() {
        return driver.findElement(By.tagName("body")).getText();
    }

    /** Script errors and breaches of the policy since the last call. A refused call is the page's to show. */
    List<String> complaints() {
        return driver.manage().logs().get("browser").getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .filter(message -> !message.matches(".*/v1/.* Failed to load resource.*"))
                .toList();
    }

    byte[] screenshot() {
        return driver.getScreenshotAs(OutputType.BYTES);
    }

    void until(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!holds(condition)) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("Waited in vain for " + what + " at " + address() + ":\n" + text());
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    @Override
    public void close() {
        driver.quit();
    }

    private <T> T read(String selector, Function<WebElement, T> part) {
        var found = new AtomicReference<T>();
        until(selector, () -> {
            found.set(part.apply(find(By.cssSelector(selector))));
            return true;
        });
        return found.get();
    }

    /** Nothing is touched while the page is being drawn again. */
    private WebElement find(By what) {
        if (!driver.findElements(By.cssSelector("[aria-busy=true]")).isEmpty()) {
            throw new NoSuchElementException("The page is busy");
        }
        return driver.findElement(what);
    }

    private static boolean holds(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (NoSuchElementException | StaleElementReferenceException | ElementNotInteractableException _) {
            return false;
        } catch (WebDriverException e) {
            // So the driver reports an element that went stale while it was being read.
            if (e.getRawMessage().contains("does not belong to the document")) {
                return false;
            }
            throw e;
        }
    }
}
