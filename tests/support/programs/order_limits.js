// Prints how many transactions ran two concurrent updates in the order in which the driver had sent them.
const { MongoClient } = require("mongodb");

async function countTransactions() {
  const { writeConcern, backlogCount } = JSON.parse(process.argv[3]);
  const client = new MongoClient(process.argv[2], { monitorCommands: true });
  const [items, log] = ["items", "log"].map((name) => client.db("user_a").collection(name));
  await Promise.all([0, 1, 2].map(() => items.findOne()));
  let lastSentValue = 0;
  client.on("commandStarted", ({ command }) => (lastSentValue = command.updates?.[0].u.$set.value ?? lastSentValue));
  const counts = { ordered: 0, reversed: 0 };
  for (let _id = 0; _id < 50; _id++) {
    await client.withSession((session) =>
      session.withTransaction(async () => {
        await items.insertOne({ _id, value: 0 }, { session });
        await log.insertOne({}, { writeConcern });
        for (let index = 0; index < backlogCount; index++) {
          await log.insertOne({ padding: Buffer.alloc(20_000) }, { writeConcern });
        }
        await Promise.all([1, 2].map((value) => items.updateOne({ _id }, { $set: { value } }, { session })));
      }),
    );
    counts[(await items.findOne({ _id })).value === lastSentValue ? "ordered" : "reversed"]++;
  }
  console.log(JSON.stringify(counts));
  await client.close();
}

countTransactions();
