// Runs transactions whose two concurrent increments follow writes with `w: 0`, and prints their number.
const { MongoClient } = require("mongodb");

const TRANSACTION_COUNT = 50;

async function runTransactions() {
  const client = new MongoClient(process.argv[2]);
  const [items, log] = ["items", "log"].map((name) => client.db("user_a").collection(name));
  await Promise.all([0, 1, 2].map(() => items.findOne()));
  for (let _id = 0; _id < TRANSACTION_COUNT; _id++) {
    await client.withSession((session) =>
      session.withTransaction(async () => {
        await items.insertOne({ _id, value: 0 }, { session });
        for (let index = 0; index < 20; index++) {
          await log.insertOne({ padding: Buffer.alloc(20_000) }, { writeConcern: { w: 0 } });
        }
        await Promise.all([1, 2].map((value) => items.updateOne({ _id }, { $inc: { value } }, { session })));
      }),
    );
  }
  console.log(TRANSACTION_COUNT);
  await client.close();
}

runTransactions();
