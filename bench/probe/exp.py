from load import *
SS=[load(b) for b in (2,4)]
for name,rev,lo in(('f',0,280),('r',1,560)):
  for rows in (1,16,32):
    out=[]
    for S in SS:
        G=collections.defaultdict(list)
        for k in sorted(S):
            if k[0]==rev and lo<=k[2]<lo+40: G[k[1],k[3],k[4],S[k][0].shape].append(S[k][0])
        for k,v in G.items():
            if max(k[3][:2])<100 or len(v)<9: continue
            a=np.array(v[:14]); n=max(rows,16)
            if a.shape[1]<a.shape[2]:
                if rows>1: a=a.transpose(0,2,1,3)
                n=64 if rows>1 else 16
            for y in range(0,a.shape[1],n):
                p=a[:,y:y+n]; W=p.shape[2]; nb=-(-W//8)
                if rows==1:
                    q=p.reshape(len(p),-1,k[2]); q=q[:,:q.shape[1]//8*8].reshape(len(p),-1,8,k[2]).transpose(0,1,3,2)
                    out+=[[q.shape[1],k[2],len(p)],np.ones(8*q.shape[1]),q.ravel()]; continue
                q=np.zeros(p.shape[:2]+(nb*8,k[2])); q[:,:,:W]=p
                out+=[[nb,k[2],len(p)],[p.shape[1]*(x<W) for x in range(nb*8)],q.reshape(len(p),-1,nb,8,k[2]).transpose(0,2,1,4,3).ravel()]
    np.concatenate(out).astype(float).tofile(f'{name}{rows}')
