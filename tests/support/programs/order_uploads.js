// Prints the duration of the slowest small transaction beside the same user's large updates of another database.
const { MongoClient } = require("mongodb");

async function measureTransactions() {
  const { writerCount } = JSON.parse(process.argv[3]);
  const [client, uploader] = [100, 300].map((maxPoolSize) => new MongoClient(process.argv[2], { maxPoolSize }));
  const [items, remoteItems] = [client.db("user_a").collection("items"), uploader.db("user_b").collection("items")];
  const [deadline, update] = [Date.now() + 15_000, { $set: { padding: Buffer.alloc(1_500_000) } }];
  const runWriter = async () => {
    while (Date.now() < deadline) await remoteItems.updateOne({ _id: "missing" }, update);
  };
  const writers = Promise.all(Array.from({ length: writerCount }, runWriter));
  const result = { count: 0, maxDurationMs: 0 };
  for (; Date.now() < deadline; result.count++) {
    const startTime = Date.now();
    await client.withSession((session) =>
      session.withTransaction(async () => {
        for (let index = 0; index < 3; index++) await items.insertOne({}, { session });
      }),
    );
    result.maxDurationMs = Math.max(result.maxDurationMs, Date.now() - startTime);
  }
  await writers;
  console.log(JSON.stringify(result));
  await Promise.all([client.close(), uploader.close()]);
}

measureTransactions();
