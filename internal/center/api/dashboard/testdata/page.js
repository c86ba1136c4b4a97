// Helpers for the tests that drive the dashboard in Chromium.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { chromium } from "playwright-core";

/** @typedef {import("playwright-core").Page} Page */

const { CHROMIUM, SCREENSHOT_DIRECTORY } = process.env;
export const browser = await chromium.launch({ executablePath: CHROMIUM, args: ["--disable-gpu", "--disable-quic"] });

export const PHONE = { viewport: { width: 390, height: 800 }, deviceScaleFactor: 2, hasTouch: true, isMobile: true };

/**
 * Defines a test that also fails on a script error, a policy violation or a request to another origin.
 * @param {string} name
 * @param {string} url
 * @param {(page: Page) => Promise<void>} runSteps
 * @param {import("playwright-core").BrowserContextOptions} [device]
 */
export function testPage(name, url, runSteps, device) {
  test(name, async () => {
    const page = await browser.newPage({
      viewport: { width: 1440, height: 900 },
      locale: "en-US",
      timezoneId: "UTC",
      ...device,
    });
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
export const waitForText = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();

/**
 * Saves the whole page, or on a phone the screen, because a whole page ends the emulation of touch.
 * @type {(page: Page, name: string) => Promise<unknown>}
 */
export const saveScreenshot = (page, name) =>
  page.screenshot({
    path: `${SCREENSHOT_DIRECTORY}/${name}.png`,
    fullPage: page.viewportSize()?.width !== PHONE.viewport.width,
  });

/** @type {(page: Page, name: string) => Promise<void>} */
export async function searchName(page, name) {
  await page.fill("#search", name);
  await page.keyboard.press("Enter");
}

/** @type {(page: Page, selector: string) => Promise<void>} */
export async function checkOnScreen(page, selector) {
  const box = await page.locator(selector).boundingBox();
  assert.ok(box && box.y >= 0 && box.y + box.height <= (page.viewportSize()?.height ?? 0), JSON.stringify(box));
}

/** @type {(page: Page) => Promise<string>} */
export async function downloadCSV(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.click("#download")]);
  return readFile(await download.path(), "utf8");
}
