// Runs transactions of two concurrent inserts after a line arrives on stdin, and prints the ids of the committed ones.
const { once } = require("node:events");
const { MongoClient } = require("mongodb");

const TRANSFER_COUNT = 40;

async function runTransfers() {
  const client = new MongoClient(process.argv[2]);
  const entries = client.db("user_a").collection("entries");
  const ids = [...Array(TRANSFER_COUNT).keys()];
  // Opens connections to both fronts.
  for (let round = 0; round < 5; round++) {
    await Promise.all([...ids, ...ids].map(() => entries.findOne()));
  }
  console.log("connected");
  await once(process.stdin, "data");
  const runTransfer = (id) =>
    client.withSession((session) =>
      session.withTransaction(() =>
        Promise.all(["debit", "credit"].map((side) => entries.insertOne({ transfer_id: id, side }, { session }))),
      ),
    );
  const results = await Promise.allSettled(ids.map(runTransfer));
  console.log(JSON.stringify(ids.filter((id) => results[id].status === "fulfilled")));
  await client.close();
}

runTransfers();
