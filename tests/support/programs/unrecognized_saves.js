// Usage: unrecognized_saves.js URI OPTIONS. Runs one transaction of Mongoose behind `setClient`, which saves an order from
// outside its callback and then a contended counter, and prints the outcome as JSON. OPTIONS has `scenario` and `isTrigger`.
const mongoose = require("mongoose");

const [uri, optionsText] = process.argv.slice(2);
const { scenario, isTrigger } = JSON.parse(optionsText);
const { MongoClient } = mongoose.mongo;
const DATABASE_NAME = "user_a";

async function main() {
  const database = (await new MongoClient(uri).connect()).db(DATABASE_NAME);
  await database.collection("counters").insertOne({ _id: 1, count: 0, __v: 0 });
  const clientOptions = { maxPoolSize: 1, ...(isTrigger ? {} : { driverInfo: { name: "Mongoose" } }) };
  const client = await new MongoClient(uri.replace("/?", `/${DATABASE_NAME}?`), clientOptions).connect();
  const connection = mongoose.createConnection().setClient(client);
  const createModel = (name, fields) =>
    connection.model(name, new mongoose.Schema({ _id: Number, ...fields }, { autoCreate: false, autoIndex: false }));
  const Order = createModel("Order", { status: String });
  const Counter = createModel("Counter", { count: Number });

  const orderFactories = {
    async created() {
      await Counter.findById(1);
      return Order.create({ _id: 1, status: "open" });
    },
    async projected() {
      await Counter.findById(1);
      await database.collection("orders").insertOne({ _id: 1, status: "open", __v: 0 });
      return Order.findById(1).select("status");
    },
  };
  const order = await orderFactories[scenario]();
  order.status = "paid";

  let attemptCount = 0;
  const session = await connection.startSession();
  const status = await session
    .withTransaction(async () => {
      await order.save({ session });
      const counter = await Counter.findById(1).session(session);
      if (attemptCount++ === 0) {
        await database.collection("counters").updateOne({ _id: 1 }, { $inc: { count: 100 } });
      }
      counter.count += 1;
      await counter.save();
    })
    .then(
      () => "ok",
      (error) => error.code ?? error.name,
    );
  const orderStatus = (await database.collection("orders").findOne()).status;
  const { count } = await database.collection("counters").findOne();
  console.log(JSON.stringify({ status, attemptCount, orderStatus, count }));
  process.exit(0);
}

main();
