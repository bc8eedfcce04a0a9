// Serves HTTPS with a credential and verifies it as a client, both with Deno's rustls.
// Usage: deno run --allow-read --allow-net rustls.js DIRECTORY SERVER_NAME
const [directory, serverName] = Deno.args;
const generation = Deno.realPathSync(`${directory}/current`);
const readFile = (name) => Deno.readTextFileSync(`${generation}/${name}`);
const credential = { cert: readFile("cert.pem"), key: readFile("key.pem"), caCerts: [readFile("bundle.pem")] };

const server = Deno.serve({ hostname: "127.0.0.1", port: 0, ...credential }, () => new Response("verified"));
const client = Deno.createHttpClient(credential);
const response = await fetch(`https://${serverName}:${server.addr.port}/`, { client });
console.log(await response.text());
Deno.exit();
