import numpy as np, collections
def load(b):
    a=np.fromfile(f'dump-{b}.bin'); i=0; R=collections.defaultdict(list)
    while i+13<len(a):
        sw,peer,rev,val,l,y0,y1,x0,x1,*has=map(int,a[i:i+13]); n=(y1-y0)*(x1-x0)*l
        if i+13+n>len(a): break
        R[rev,peer,sw,val,l].append((y0,y1,x0,x1,has,a[i+13:i+13+n].reshape(y1-y0,x1-x0,l))); i+=13+n
    S={}
    for k,ps in R.items():
        Y0,Y1,X0,X1=min(p[0] for p in ps),max(p[1] for p in ps),min(p[2] for p in ps),max(p[3] for p in ps)
        f=np.zeros((Y1-Y0,X1-X0,k[4])); m=np.ones(f.shape[:2],bool)
        for y0,y1,x0,x1,h,d in ps:
            f[y0-Y0:y1-Y0,x0-X0:x1-X0]=d
            if h[1]>h[0] and h[3]>h[2]: m[h[0]-Y0:h[1]-Y0,h[2]-X0:h[3]-X0]=False
        S[k]=(f[m.any(1)][:,m.any(0)],(Y0,Y1,X0,X1))
    return S
