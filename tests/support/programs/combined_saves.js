// Runs one transaction of combined_saves.py, and prints its report.
const [uri, optionsText] = process.argv.slice(2);
const { scenario, hasConflict, packageName, dbName } = JSON.parse(optionsText);
const mongoose = require(packageName);

async function pullCreatedEvent(order, session) {
  const event = order.history.find(({ name }) => name === "created");
  if (event) order.history.pull(event._id);
  await order.save({ session });
}

const SCENARIOS = {
  async editBeforeTwoPushes(order, session) {
    order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
    order.history.push({ name: "shipped" });
    await order.save({ session });
  },
  async popAfterEarlierPop(order, session) {
    await order.save({ session });
    order.history.pop();
    await order.save({ session });
  },
  async editAfterUnchangedSave(order, session) {
    await order.save({ session });
    order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
  },
  async pushAfterSavedPull(order, session) {
    await pullCreatedEvent(order, session);
    order.history.push({ name: "reserved" });
    await order.save({ session });
  },
  async popBeforeBulkSave(order, session) {
    order.history.pop();
    await order.constructor.bulkSave([order], { session });
  },

  // The commands of `editAfterUnchangedSave` in Mongoose 7.8 and 8.24.
  async replayUnchangedSave(order, session, { isRerun }) {
    const { _id, history } = await order.collection.findOne({ _id: order._id }, { session });
    const event = { name: "reserved", _id: new mongoose.Types.ObjectId() };
    const [filter, update] = isRerun
      ? [{ _id }, { $push: { history: { $each: [event] } } }]
      : [{ _id, __v: 0 }, { $set: { history: [{ ...history[0], name: "edited" }, ...history.slice(1), event] } }];
    await order.collection.updateOne(filter, { ...update, $inc: { __v: 1 } }, { session });
  },
  // The commands of `popBeforeBulkSave` in Mongoose 6.13 and 8.9.
  async replayBulkSave(order, session, { isRerun }) {
    const history = order.toObject().history.slice(0, isRerun ? -2 : -1);
    await order.collection.updateOne({ _id: order._id, __v: 0 }, { $inc: { __v: 1 }, $set: { history } }, { session });
  },

  // These callbacks are correct. Their reruns differ because the conflicting write has raised the stock.
  async editConditionallyBeforeTwoPushes(order, session, { hasLowStock }) {
    if (hasLowStock) order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
    order.history.push({ name: "shipped" });
    await order.save({ session });
  },
  async truncateAfterEarlierPop(order, session, { hasLowStock }) {
    await order.save({ session });
    order.history.splice(hasLowStock ? 1 : 0);
    await order.save({ session });
  },
  async editConditionallyAfterLoad(outsideOrder, session, { hasLowStock }) {
    const order = await outsideOrder.constructor.findById(outsideOrder._id).session(session);
    if (hasLowStock) order.history[0].name = "edited";
    order.history.push({ name: "reserved" });
    await order.save({ session });
  },
  async pushToLengthAfterSavedPull(order, session, { hasLowStock }) {
    await pullCreatedEvent(order, session);
    while (order.history.length < (hasLowStock ? 3 : 4)) order.history.push({ name: "reserved" });
    await order.save({ session });
  },
  async truncateBeforeBulkSave(order, session, { hasLowStock }) {
    order.history.splice(hasLowStock ? 2 : 1);
    await order.constructor.bulkSave([order], { session });
  },
};

// Returns a list that receives the commands of `client`, without the values that differ between two runs.
function recordCommands(client) {
  const commands = [];
  const idIndexes = new Map();
  const normalizeField = (name, value) => {
    if (["lsid", "txnNumber", "$clusterTime", "afterClusterTime", "recoveryToken", "$db"].includes(name)) return null;
    if (name !== "_id") return value;
    if (!idIndexes.has(value)) idIndexes.set(value, idIndexes.size);
    return idIndexes.get(value);
  };
  client.on("commandStarted", ({ command }) => commands.push(JSON.stringify(command, normalizeField)));
  return commands;
}

async function runTransaction() {
  const connection = await mongoose.createConnection(uri, { dbName, monitorCommands: true }).asPromise();
  const Stock = connection.model("Stock", new mongoose.Schema({ count: Number }));
  const Order = connection.model("Order", new mongoose.Schema({ history: [{ name: String }] }));
  await Promise.all([Stock.init(), Order.init()]);
  await Stock.create({ count: 10 });
  const { _id } = await Order.create({ history: ["created", "paid", "packed"].map((name) => ({ name })) });
  const commands = recordCommands(connection.getClient());
  const order = await Order.findById(_id);
  if (scenario.endsWith("AfterEarlierPop")) order.history.pop();
  let attemptCount = 0;
  let errorCode = null;
  const reserveItem = async (session) => {
    attemptCount += 1;
    const stock = await Stock.findOne().session(session);
    if (hasConflict && attemptCount === 1) await Stock.updateOne({}, { $inc: { count: 5 } });
    await stock.set({ count: stock.count - 1 }).save({ session });
    await SCENARIOS[scenario](order, session, { isRerun: attemptCount > 1, hasLowStock: stock.count < 10 });
  };
  const transaction = scenario.endsWith("BeforeTwoPushes")
    ? connection.getClient().withSession((session) => session.withTransaction(reserveItem))
    : connection.transaction(reserveItem);
  await transaction.catch((error) => (errorCode = error.code ?? error.message));
  const { history } = await Order.findById(_id).lean();
  console.log(JSON.stringify({ errorCode, attemptCount, values: history.map((event) => event.name), commands }));
  await connection.close();
}

runTransaction();
