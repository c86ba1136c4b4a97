// Drives the dashboard in Chromium. browser_test.go starts the servers and sets the environment.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, describe, test } from "node:test";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const { CHROMIUM, FLEET_URL = "", SMALL_FLEET_URL = "", EMPTY_FLEET_URL = "", SCREENSHOT_DIRECTORY } = process.env;
const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });

/**
 * Defines a test that also fails on a script error, a policy violation or a request to another origin.
 * @param {string} name
 * @param {string} url
 * @param {(page: Page) => Promise<void>} runSteps
 */
function testPage(name, url, runSteps) {
  test(name, async () => {
    const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, locale: "en-US", timezoneId: "UTC" });
    /** @type {string[]} */
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on(
      "console",
      (message) => message.text().includes("Content Security Policy") && problems.push(message.text()),
    );
    page.on(
      "request",
      (request) => new URL(request.url()).origin !== new URL(url).origin && problems.push(request.url()),
    );
    await page.goto(url);
    await runSteps(page).finally(() => page.close());
    assert.deepEqual(problems, []);
  });
}

/** @type {(page: Page, selector: string, text: string | RegExp) => Promise<void>} */
const waitForText = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/** @type {(page: Page, name: string) => Promise<unknown>} */
const saveScreenshot = (page, name) => page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${name}.png`, fullPage: true });

/** @type {(page: Page, name: string) => Promise<void>} */
async function searchName(page, name) {
  await page.fill("#search", name);
  await page.locator("#search").blur();
}

describe("dashboard", () => {
  after(() => browser.close());

  testPage("shows 4,800 neighborhoods on one screen, with every reason", FLEET_URL, async (page) => {
    await waitForText(page, "#history-note", "Of 96 intervals, 0 without a total (shaded) and 18 with a partial sum");
    assert.equal(new URL(page.url()).hash, "");
    assert.deepEqual((await page.locator("#summary strong").allTextContents()).slice(1, 4), ["4,775", "22", "3"]);
    for (const [state, expectedCount] of Object.entries({ cell: 4800, withheld: 22, "near-limit": 132, overdue: 3 })) {
      assert.equal(await page.locator(`#fleet-grid .${state}`).count(), expectedCount, state);
    }
    const lastCell = await page.locator("#fleet-grid .cell").last().boundingBox();
    assert.ok(lastCell && lastCell.width >= 6 && lastCell.y < 700, JSON.stringify(lastCell));
    await waitForText(page, ".reason.overdue", "No majority of the neighborhood's fog replicas is serving.");
    await waitForText(page, "#fog-legend", "1,197 serving1 degraded2 down");
    await saveScreenshot(page, "fleet");

    await page.click('.cell[data-name="n7"]');
    await waitForText(page, "#history-note", "6 without a total");
    await page.mouse.move(0, 0);
    await saveScreenshot(page, "dashboard");
    await page.getByRole("button", { name: "15 more" }).click();
    assert.equal(await page.locator(".reason.withheld button").count(), 22);
  });

  testPage("navigates between groups and intervals, and exports", SMALL_FLEET_URL, async (page) => {
    await page.hover('.cell[data-name="n19"]');
    await waitForText(page, "#tooltip", /n19 on feeder f4\sWithheld\. More of the enrolled meters/);
    await page.click(".reason.withheld button");
    await page.getByRole("button", { name: "feeder f4" }).click();
    await waitForText(page, "#history-note", "12 with a partial sum");
    await page.emulateMedia({ colorScheme: "dark" });
    await saveScreenshot(page, "small-dark");

    await page.selectOption("#range", "24");
    await waitForText(page, "#history-note", "Of 24 intervals");
    const [download] = await Promise.all([page.waitForEvent("download"), page.click("#download")]);
    assert.equal((await readFile(await download.path(), "utf8")).match(/^,f4,/gm)?.length, 24);

    await page.click("#load-chart .u-over", { position: { x: 8, y: 40 } });
    await waitForText(page, "#interval-label", /13:30\s–\s13:45/);
    await waitForText(page, "#attention", "No total is withheld");
    await page.click("#next");
    await waitForText(page, "#interval-label", /13:45\s–\s14:00/);
    await page.click("#live");
    await waitForText(page, "#interval-label", /19:15\s–\s19:30/);
  });

  testPage("keeps markup in a name as text", SMALL_FLEET_URL, async (page) => {
    const name = '<img src=x onerror=alert(1)>&"';
    await searchName(page, name);
    await waitForText(page, "#history-title", `neighborhood ${name}`);
    assert.equal(await page.locator("main img").count(), 0);
  });

  testPage("fits a phone", SMALL_FLEET_URL, async (page) => {
    await page.setViewportSize({ width: 390, height: 800 });
    await searchName(page, "f11");
    await waitForText(page, "#history-title", "feeder f11");
    await saveScreenshot(page, "phone");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  });

  testPage("marks its data as stale while the center is unreachable", SMALL_FLEET_URL, async (page) => {
    await waitForText(page, "#summary", "Net load");
    await page.context().setOffline(true);
    await waitForText(page, "#error", "The data below is from");
    await page.context().setOffline(false);
    await page.locator("#error").waitFor({ state: "hidden" });
  });

  testPage("signs in to an empty deployment, and out", EMPTY_FLEET_URL.split("#")[0], async (page) => {
    await page.fill("#token", "wrong");
    await page.keyboard.press("Enter");
    await waitForText(page, "#error", "the token is unknown or revoked");
    await saveScreenshot(page, "sign-in");
    await page.fill("#token", EMPTY_FLEET_URL.split("#token=")[1]);
    await page.keyboard.press("Enter");
    await waitForText(page, "#fleet-grid", "No neighborhood is enrolled");
    assert.equal(await page.locator("#summary strong").first().textContent(), "–");
    assert.equal(await page.isVisible("#error"), false);
    await page.click("#load-chart");
    await saveScreenshot(page, "empty");
    await page.click("#sign-out");
    await page.reload();
    await page.locator("#sign-in").waitFor();
  });
});
