/** The variable hides the import from bundlers for other runtimes. */
export function importBuiltin(name: string): Promise<any> {
  const specifier = `node:${name}`;
  return import(/* webpackIgnore: true */ /* @vite-ignore */ specifier);
}
