// Idiomatic rules, for programs.test.ts. Each function creates a program with its own module-level objects.

export interface Program<State = any> {
  initialState: State;
  /** `value` is below 1,000. */
  evolve(state: State, value: number): State;
  observe(state: State, value: number): unknown;
  /** Module-level objects that must stay as they are. `initialState` always must. */
  constants?: unknown;
  /** Set if `observe` changes its state. */
  changesState?: true;
  /** The error of a known bug that the program meets. */
  knownSymptom?: RegExp;
}

const createSeats = (length: number) => Array.from({ length }, (_, number) => ({ number, saleCount: 0 }));
const countSales = (seats: { saleCount: number }[] = []) => seats.reduce((sum, seat) => sum + seat.saleCount, 0);

export function freezeDeeply<Value>(value: Value): Value {
  if (typeof value === "object" && value !== null && !Object.isFrozen(value))
    Object.values(Object.freeze(value)).forEach(freezeDeeply);
  return value;
}

function memoize<Value>(compute: (key: number) => Value): (key: number) => Value {
  const cache = new Map<number, Value>();
  return (key) => cache.get(key) ?? cache.set(key, compute(key)).get(key)!;
}

/** Returns a table, and a function that fills it at its first call only. */
function createLazyTable(size: number) {
  const table: Record<number, { price: number }> = {};
  let isLoaded = false;
  const loadTable = () => {
    if (!isLoaded) for (let key = 0; key < size; key++) table[key] = { price: key + 1 };
    isLoaded = true;
    return table;
  };
  return { table, loadTable };
}

/** `size` is the number of seats or table entries. */
export const PROGRAMS: Record<string, (size: number, isReference?: boolean) => Program> = {
  "a status constant that guards a change in place"(size) {
    const [open, closed] = [{}, {}];
    return {
      initialState: { status: open, lines: [], seats: createSeats(size) },
      evolve(state, value) {
        if (value % 7 === 0) state.status = state.status === open ? closed : open;
        else if (state.status === open) state.lines.push(state.seats[value % size].saleCount++);
        return state;
      },
      observe: ({ status, lines, seats }) => [status === open, status === closed, lines, countSales(seats)],
      constants: [open, closed],
    };
  },
  "an immutable state machine of constants"(size) {
    const states = createSeats(size);
    return {
      initialState: states[0],
      evolve: (state, value) => states[(states.indexOf(state) + value) % size],
      observe: (state) => states.indexOf(state),
      constants: states,
    };
  },
  "a spread with a constant beside a growing set"(size) {
    const tiers = createSeats(size);
    return {
      initialState: { tier: tiers[0], sold: new Set() },
      evolve: (state, value) => ({ ...state, tier: tiers[value % size], sold: state.sold.add(value) }),
      observe: ({ tier, sold }) => [tiers.indexOf(tier), sold.size],
      constants: tiers,
    };
  },
  "a copy on the first write, by identity"(size) {
    const empty = { seats: createSeats(size) };
    return {
      initialState: empty,
      evolve(state, value) {
        if (value % 97 === 0) return empty;
        if (state === empty) state = structuredClone(empty);
        state.seats[value % size].saleCount++;
        return state;
      },
      observe: (state) => [state === empty, countSales(state.seats)],
    };
  },
  ...Object.fromEntries(
    ["the initial state", "a spread of it"].map((target) => [
      `changes in place with resets to ${target}`,
      (size: number, isReference?: boolean): Program => {
        const createState = () => ({ lines: [], seats: createSeats(size) });
        const initialState = createState();
        return {
          initialState,
          evolve(state, value) {
            // A plain fold would have changed initialState by now.
            if (value % 53 === 0 && isReference) return createState();
            if (value % 53 === 0) return target === "the initial state" ? initialState : { ...initialState };
            const seat = state.seats.find((seat: any) => seat.saleCount < 2) ?? state.seats[0];
            state.lines.push(seat.saleCount++);
            return state;
          },
          observe: ({ lines, seats }) => [lines, countSales(seats)],
        };
      },
    ]),
  ),
  "deeply frozen states"(size) {
    const seats = createSeats(size);
    return {
      initialState: { seats, last: [] },
      evolve: (state, value) => freezeDeeply({ ...state, last: [...state.last.slice(-150), seats[value % size]] }),
      observe: (state) => [state.seats === seats, state.last.map((seat: any) => seats.indexOf(seat))],
      constants: seats,
    };
  },
  "a clone per event": (size) => ({
    initialState: { counts: Array(size).fill(0), opened: new Date(0) },
    evolve(state, value) {
      const next = structuredClone(state);
      next.opened.setTime(next.counts[value % size]++);
      return next;
    },
    observe: (state) => structuredClone(state),
  }),
  "constants as keys"(size) {
    const seats = createSeats(size);
    return {
      initialState: new Map(),
      evolve: (owners, value) => (owners.delete(seats[value % size]) || owners.set(seats[value % size], value), owners),
      observe: (owners) => seats.map((seat) => owners.get(seat)),
      constants: seats,
    };
  },
  "a list and an index of the same lines": (size) => ({
    initialState: { lines: [], linesById: {} },
    evolve(state, value) {
      if (!state.linesById[value % size]) state.lines.push((state.linesById[value % size] = { saleCount: 0 }));
      state.linesById[value % size].saleCount++;
      return state;
    },
    observe: ({ lines }) => lines,
  }),
  "a state that evolve creates": (size) => ({
    initialState: undefined,
    evolve: (seats = createSeats(size), value) => (seats[value % size].saleCount++, seats),
    observe: countSales,
  }),
  "a table outside the state that evolve fills once"(size) {
    const { loadTable } = createLazyTable(size);
    return {
      initialState: [],
      evolve: (prices, value) => (prices.push(prices.length < 200 ? 0 : loadTable()[value % size]!.price), prices),
      observe: (prices) => prices,
    };
  },
  "a table that is filled once and then enters the state"(size) {
    const { table, loadTable } = createLazyTable(size);
    return {
      initialState: { notes: [] },
      evolve: (state, value) => (state.notes.push(value) > 200 ? { ...state, table: loadTable() } : state),
      observe: (state, value) => [state.table === table, state.table?.[value % size].price],
    };
  },
  ...Object.fromEntries(
    ["evolve", "decide"].map((filler) => [
      `a table in the state that ${filler} fills once by name`,
      (size: number): Program => {
        const { table, loadTable } = createLazyTable(size);
        const getPrice = (state: any, value: number) => (loadTable(), state.table[value % size].price);
        return {
          initialState: null,
          evolve(state, value) {
            if (!state) return { table, prices: [] };
            state.prices.push(filler === "evolve" && state.prices.length > 200 ? getPrice(state, value) : 0);
            return state;
          },
          observe: (state, value) =>
            state && [state.table === table, state.prices, state.prices.length > 300 && getPrice(state, value)],
          ...(filler === "decide" && { changesState: true }),
        };
      },
    ]),
  ),
  "a memo within a constant of a state that changes in place"(size) {
    const venue = { prices: {} as Record<number, number>, seats: createSeats(size) };
    const getPrice = (value: number) => (venue.prices[value] ??= 2 * value);
    return {
      initialState: { sales: [], refunds: [] },
      evolve(state, value) {
        if (state.venue) (value % 100 ? state.sales : state.refunds).push(getPrice(value));
        state.venue ??= venue;
        return state;
      },
      observe: (state, value) => [state.venue === venue, state.sales, state.refunds, getPrice(value)],
      knownSymptom: /changes an object outside its state/,
    };
  },
  "objects from a growing cache"(size) {
    const getCustomer = memoize((id) => ({ id }));
    return {
      initialState: [],
      evolve: (customers, value) => [...customers.slice(-100), getCustomer(value % size)],
      observe: (customers, value) => customers.map((customer: object) => customer === getCustomer(value % size)),
    };
  },
  "a selector that is memoized by state"(size) {
    const totals = new WeakMap<object, number>();
    const getTotal = (seats: any) => totals.get(seats) ?? totals.set(seats, countSales(seats)).get(seats)!;
    return {
      initialState: createSeats(size),
      evolve: (seats, value) =>
        seats.map((seat: any) =>
          seat.number === value % size ? { ...seat, saleCount: (getTotal(seats) % 5) + 1 } : seat,
        ),
      observe: getTotal,
    };
  },
  "a log and a counter beside the rules"() {
    const [lines, metrics] = [[] as string[], { callCount: 0 }];
    return {
      initialState: [],
      evolve: (state, value) => (lines.push(`${metrics.callCount++}`), state.push(value), state),
      observe: (state) => (metrics.callCount++, [state.length, lines.length >= state.length]),
    };
  },
  "a layout from a cache that evolve changes in place"(size) {
    const getLayout = memoize(() => createSeats(size));
    return {
      initialState: {},
      evolve: (state, value) => (
        state.seats ? state.seats[value % size].saleCount++ : (state.seats = getLayout(0)),
        state
      ),
      observe: ({ seats }) => countSales(seats),
      get constants() {
        return getLayout(0);
      },
    };
  },
  "a layout behind the this of an arrow function"(size) {
    return new (class {
      initialState = null;
      constants = createSeats(size);
      evolve = (seats: any, value: number) => (seats ? (seats[value % size].saleCount++, seats) : this.constants);
      observe = (seats: any) => countSales(seats ?? []);
    })();
  },
  "a decide that marks and sorts a layout"(size) {
    const getLayout = memoize(() => createSeats(size));
    return {
      initialState: { seats: [], notes: [] },
      evolve: ({ notes }, value) => ({ seats: getLayout(0), notes: [...notes.slice(-200), value] }),
      observe({ seats, notes }, value) {
        if (seats.length > 0) seats.reverse()[value % size].saleCount++;
        return [notes.sort().pop(), seats[0], countSales(seats)];
      },
      get constants() {
        return getLayout(0);
      },
      changesState: true,
    };
  },
  "a decide that applies its own event"(size) {
    const evolve = (seats: any, value: number) => (seats[value % size].saleCount++, seats);
    return {
      initialState: createSeats(size),
      evolve,
      observe: (seats, value) => countSales(evolve(seats, value)),
      changesState: true,
    };
  },
  "a rule that reads a library through a proxy"() {
    const createPath = (): any =>
      new Proxy(
        {},
        {
          get: () => 1,
          ownKeys: () => ["next"],
          getOwnPropertyDescriptor: () => ({ value: createPath(), configurable: true, enumerable: true }),
        },
      );
    const path = createPath();
    return { initialState: 0, evolve: (sum) => sum + path.step, observe: (sum) => sum + path.step };
  },
};
