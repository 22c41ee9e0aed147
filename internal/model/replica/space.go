package replica

// SpareFraction of the bytes of all its files stays unused on a server that receives replicas.
const SpareFraction = 0.05
