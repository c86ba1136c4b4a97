// Watches a running cluster after the commands of docs/feeders.md.

import { execSync } from "node:child_process";
import { after, describe } from "node:test";
import { browser, checkOnScreen, PHONE, saveScreenshot, testPage, waitForText } from "./page.js";

const { CLUSTER_URL = "" } = process.env;

describe("feeders", () => {
  after(() => browser.close());

  testPage(
    "shows the overloaded feeder first, and then as incomplete once its total is withheld",
    CLUSTER_URL,
    async (page) => {
      page.setDefaultTimeout(60_000);
      await waitForText(page, ".feeder:first-child", /^Elm Street[\d,]+% overloaded.* of 2 MW$/);
      await checkOnScreen(page, ".feeder:first-child");
      await saveScreenshot(page, "cluster-feeders");
      execSync("fogsum-trial stop elm-{1..10}", { shell: "bash" });
      await waitForText(page, "#summary", "1 provisional, 0 final");
      await waitForText(page, '.feeder[data-name="Elm Street"]', "incompletelacks a total");
    },
    PHONE,
  );
});
