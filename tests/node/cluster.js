// Access to the cluster that tests/drivers/test_node.py starts.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { MongoClient } from "mongodb";

const clusterDirectory = process.env.HEARTHDB_TEST_CLUSTER;
assert(clusterDirectory, "HEARTHDB_TEST_CLUSTER must be the directory of a running cluster");

/** @type {Record<string, {uri: string}>} */
export const regions = JSON.parse(readFileSync(`${clusterDirectory}/cluster.json`, "utf8")).regions;

/**
 * Returns a client of the region's fronts, which is closed when the test ends.
 * @param {import("node:test").TestContext} context
 * @param {string} region
 * @returns {MongoClient}
 */
export function connectClient(context, region) {
  const client = new MongoClient(regions[region].uri);
  context.after(() => client.close());
  return client;
}

/**
 * Creates a database with a new name, and returns the name.
 * @param {MongoClient} client
 * @param {string} region
 * @returns {Promise<string>}
 */
export async function createDatabase(client, region) {
  const name = `user_${randomBytes(6).toString("hex")}`;
  await client.db("admin").command({ createDatabase: name, region });
  return name;
}
