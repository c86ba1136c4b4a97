// Watches a running cluster, the trial of docs/grid.md, while all its fog nodes are paused.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, describe } from "node:test";
import { setTimeout } from "node:timers/promises";
import { browser, checkOnScreen, saveScreenshot, searchName, testPage, waitForText } from "./page.js";

/** CENTER_URLS has a dashboard for each center node. */
const { CENTER_URLS = "", FOG_PROCESS_IDS = "" } = process.env;
const urls = CENTER_URLS.split("\n");
const INTERVAL_MS = 6000;
const METER_TIMEOUT_MS = 30_000;
/** No total is overdue when the first test ends, so only an interval that ends after about this time can be. */
const startTimeMs = Date.now();

/** @param {"SIGSTOP" | "SIGCONT"} signal */
function signalFogNodes(signal) {
  for (const id of FOG_PROCESS_IDS.match(/\d+/g) ?? []) process.kill(Number(id), signal);
}

/**
 * A meter whose last report has a receipt notices the outage at about the time of the third overdue total.
 * @param {string} meterID
 */
async function waitForUnreachableEvent(meterID) {
  const deadlineMs = Date.now() + METER_TIMEOUT_MS;
  while (!readFileSync(`run/${meterID}.log`, "utf8").includes("unreachable")) {
    assert.ok(Date.now() < deadlineMs, `${meterID} has no unreachable event after ${METER_TIMEOUT_MS} ms`);
    await setTimeout(200);
  }
}

describe("outage", () => {
  after(() => browser.close());

  testPage("shows a healthy cluster", urls[0], async (page) => {
    await waitForText(page, "#fog-legend", "3 serving");
    await waitForText(page, "#summary", /Published4.*Overdue now0/);
    await saveScreenshot(page, "cluster");
    signalFogNodes("SIGSTOP");
  });

  for (const [index, url] of urls.entries()) {
    testPage(`warns on center-${index}`, url, async (page) => {
      await waitForText(page, "#warning", /Fog nodes down: 3 of 3.*no replica left.*: 4/);
    });
  }

  testPage("keeps count of overdue totals, and follows the recovery", urls[0], async (page) => {
    const countPattern = /elm ([3-9]|\d\d) totals since/;
    const notice = await page.locator(".notice.overdue", { hasText: countPattern }).first().textContent();
    const maxCount = Math.ceil((Date.now() - startTimeMs) / INTERVAL_MS);
    assert.ok(Number(notice?.match(countPattern)?.[1]) <= maxCount, `${notice}: expected at most ${maxCount} totals`);
    await waitForText(page, "#fog-failures", /fog-0 \(north\) is down.*Last contact.*elm no replica left/);
    await saveScreenshot(page, "outage");
    await page.setViewportSize({ width: 390, height: 800 });
    await searchName(page, "EL");
    await waitForText(page, "#history-title", "neighborhood elm");
    for (const selector of ["#warning", "#load-chart"]) await checkOnScreen(page, selector);
    await page.hover("#fog-grid .cell");
    await waitForText(page, "#tooltip", "down");
    await Promise.all(["stray", "elm-1"].map(waitForUnreachableEvent));
    signalFogNodes("SIGCONT");
    await waitForText(page, "#tooltip", "serving");
    await waitForText(page, "#summary", "Overdue now0");
  });
});
